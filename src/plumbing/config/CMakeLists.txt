ripple_library(config DEPS base pki config_proto yaml_documents)
