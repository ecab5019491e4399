"""The exceptions of the SDK."""


class KeymendError(Exception):
    """The base class. `retryable` says whether the same call can succeed later."""

    retryable = True


class InvalidInputError(KeymendError, ValueError):
    """An argument or a file is malformed. Nothing was sent."""

    retryable = False


class RefusedError(KeymendError):
    """A node or a co-signer refused. `code` is `denied` or a code of docs/reference/api.md."""

    def __init__(self, code: str, retryable: bool, message: str) -> None:
        super().__init__(code, retryable, message)
        self.code = code
        self.retryable = retryable
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class ApprovalPendingError(KeymendError):
    """People must approve the transaction under `approval_id`. Then the same call succeeds."""

    def __init__(self, approval_id: str, message: str) -> None:
        super().__init__(approval_id, message)
        self.approval_id = approval_id
        self.message = message

    def __str__(self) -> str:
        return self.message


class UnreachableError(KeymendError):
    """A node or a co-signer does not answer, or a node's TLS key is not the approved one."""


class VerificationError(KeymendError):
    """A response is malformed, or its key, signature or certificate is not genuine."""


class RequestTimeoutError(KeymendError, TimeoutError):
    """The call had no result within its timeout."""


class UpgradeRequiredError(KeymendError):
    """The cluster state needs a newer release of this SDK. Nothing was sent."""

    retryable = False
