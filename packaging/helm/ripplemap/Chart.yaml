apiVersion: v2
name: ripplemap
description: Maps which services depend on which, by experiment
type: application
version: 0.6.0
appVersion: 0.6.0
# A token names its pod's node from 1.30 on.
kubeVersion: ">=1.30.0-0"
