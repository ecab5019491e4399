//! Lets `cargo build` link the module on systems that need flags for the symbols of Node.js.

fn main() {
    napi_build::setup();
}
