ripple_library(control_client DEPS config control rpc TEST_DEPS pki)
