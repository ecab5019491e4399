//! Lets `cargo build` link the module on systems that need flags for the interpreter's symbols.

fn main() {
    pyo3_build_config::add_extension_module_link_args();
}
