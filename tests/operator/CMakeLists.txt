foreach(name alerts backstage check commands doctor exit package page perimeter ranking rules egress_rules loading_rules shared_rules translated_rules up)
  ripple_python_test(${name})
endforeach()
