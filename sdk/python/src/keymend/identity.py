"""The private key of a client or of a co-signer."""

from keymend._native import ClientKey

__all__ = ["ClientKey"]
