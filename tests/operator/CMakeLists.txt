foreach(name alerts backstage check commands doctor exit move package page perimeter ranking rules egress_rules loading_rules shared_rules states translated_rules up)
  ripple_python_test(${name})
endforeach()
