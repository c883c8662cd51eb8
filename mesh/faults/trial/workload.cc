#include "mesh/faults/trial/workload.h"

#include <fmt/format.h>

#include "mesh/model/mesh_file.h"

namespace ripplemesh {
namespace {

// {0} to {3} are the times at which the later calls appear, and at {1} one vanishes. A mark on orders comes
// back to its host in reports, and moves the calls to mail: a ripple that is no call. The calls of feed are
// pooled, multiplexed, and within its host. Admin is a quiet caller of a busy service, which must not aim at
// it. Calls to names each have a UDP socket of their own, as in DNS, and those to counters share a few.
// Features gets bursts on one multiplexed connection, and vault gets handshakes from within its host.
constexpr std::string_view kMesh = R"({{
  "format": 1, "name": "faults", "sites": ["east", "west", "north"],
  "hosts": [
    {{"name": "edge", "site": "east"}},
    {{"name": "app-east", "site": "east", "clock": {{"offset_ms": -300, "drift_ppm": 40}}}},
    {{"name": "app-west", "site": "west", "clock": {{"steps": [{{"at_s": {2}, "by_ms": 1500}}]}}}},
    {{"name": "app-north", "site": "north", "timestamp_resolution_us": 100}}],
  "services": [
    {{"name": "orders", "port": 8001, "hosts": ["app-east"], "endpoints": {{"get": [
      {{"calls": [{{"to": "auth/get"}}]}},
      {{"calls": [{{"to": "ledger/get", "probability": 0.5}}]}}]}}}},
    {{"name": "banner", "port": 8002, "hosts": ["app-east"], "endpoints": {{"get": [
      {{"calls": [{{"to": "mail/get", "probability": 0.4, "from_s": {0}}}]}},
      {{"work": {{"median_ms": 0.3, "sigma": 0.5}}}},
      {{"calls": [{{"to": "legacy/get", "until_s": {1}}}]}}]}}}},
    {{"name": "auth", "port": 8003, "hosts": ["app-west"], "endpoints": {{"get": [
      {{"calls": [{{"to": "reports/get", "probability": 0.5}},
                 {{"to": "mail/get", "probability": 0.3, "from_s": {3}}}]}}]}}}},
    {{"name": "search", "port": 8004, "hosts": ["app-west"], "endpoints": {{"get": [
      {{"calls": [{{"to": "names/get", "probability": 0.7}}]}},
      {{"work": {{"median_ms": 1, "sigma": 1}}}},
      {{"calls": [{{"to": "ledger/get", "probability": 0.3}},
                 {{"to": "reports/get", "probability": 0.3, "from_s": {1}}}]}}]}}}},
    {{"name": "ledger", "port": 8005, "hosts": ["app-north"], "endpoints": {{"get": [
      {{"calls": [{{"to": "audit/get", "probability": 0.3, "wait": false, "from_s": {2}}}]}}]}}}},
    {{"name": "mail", "port": 8006, "hosts": ["app-north"], "endpoints": {{"get": []}}}},
    {{"name": "reports", "port": 8007, "hosts": ["app-east"], "endpoints": {{"get": [
      {{"calls": [{{"to": "mail/get"}}]}}]}}}},
    {{"name": "feed", "port": 8010, "hosts": ["app-north"], "handshake_turns": 2, "endpoints": {{"get": [
      {{"calls": [{{"to": "cache/get", "reuse": 1, "count": 2}}]}},
      {{"calls": [{{"to": "ranker/get", "reuse": 1}}]}},
      {{"calls": [{{"to": "mail/get", "reuse": 0.8, "probability": 0.3}}]}}]}}}},
    {{"name": "cache", "port": 8011, "hosts": ["app-east", "app-west"], "endpoints": {{"get": []}}}},
    {{"name": "ranker", "port": 8012, "hosts": ["app-west"], "multiplex": true, "endpoints": {{"get": [
      {{"work": {{"median_ms": 2, "sigma": 0.5}}}},
      {{"calls": [{{"to": "ledger/get", "reuse": 1, "probability": 0.3}},
                 {{"to": "features/get", "reuse": 1, "count": 2}},
                 {{"to": "features/get", "reuse": 1, "probability": 0.4}},
                 {{"to": "features/get", "reuse": 1, "probability": 0.4}}]}}]}}}},
    {{"name": "features", "port": 8016, "hosts": ["app-east"], "multiplex": true, "endpoints": {{"get": [
      {{"work": {{"median_ms": 0.5, "sigma": 1}}}},
      {{"calls": [{{"to": "vault/get", "reuse": 0.5, "probability": 0.2}}]}}]}}}},
    {{"name": "vault", "port": 8017, "hosts": ["app-east"], "handshake_turns": 2, "endpoints": {{"get": [
      {{"calls": [{{"to": "mail/get", "reuse": 1, "probability": 0.5}}]}}]}}}},
    {{"name": "admin", "port": 8013, "hosts": ["edge"], "endpoints": {{"get": [
      {{"calls": [{{"to": "ledger/get", "reuse": 1}}]}}]}}}},
    {{"name": "names", "port": 8014, "hosts": ["app-north"], "endpoints": {{"get": [
      {{"calls": [{{"to": "counters/get", "reuse": 1, "probability": 0.7}}]}}]}}}},
    {{"name": "counters", "port": 8015, "hosts": ["app-east", "app-north"], "prefer_local_site": false,
     "endpoints": {{"get": []}}}},
    {{"name": "legacy", "port": 8009, "hosts": ["app-west"], "endpoints": {{"get": []}}}},
    {{"name": "audit", "port": 8008, "hosts": ["app-west"], "endpoints": {{"get": []}}}}],
  "clients": [
    {{"name": "shop", "hosts": ["edge"], "rate": 150, "steps": [{{"calls": [{{"to": "orders/get"}}]}}]}},
    {{"name": "browse", "hosts": ["edge"], "rate": 100, "steps": [
      {{"calls": [{{"to": "banner/get"}}, {{"to": "search/get"}}]}}]}},
    {{"name": "scroll", "hosts": ["edge"], "rate": 100, "steps": [
      {{"calls": [{{"to": "feed/get", "reuse": 0.9}}]}}]}},
    {{"name": "staff", "hosts": ["app-east"], "rate": 3, "steps": [{{"calls": [{{"to": "admin/get"}}]}}]}},
    {{"name": "cron", "hosts": ["app-north"], "rate": 20, "arrivals": "periodic", "steps": [
      {{"calls": [{{"to": "reports/get"}}]}}]}}]
}})";

}  // namespace

Mesh FaultWorkload(uint32_t seconds) {
  const double fifth = seconds / 5.0;
  return ParseMesh(fmt::format(kMesh, fifth, 2 * fifth, 3 * fifth, 4 * fifth));
}

}  // namespace ripplemesh
