ripple_library(cluster DEPS catalog_file config etcd_member cluster_proto membership_proto node rpc PkgConfig::httplib)
ripple_fuzzer(configs DEPS cluster)
