#include "roles/controller/registry/descent.h"

#include <google/protobuf/text_format.h>
#include <xxhash.h>

#include <algorithm>

namespace ripplemap::controller {
namespace {

using Order = pb::StoredSettings::Order;

constexpr int kOrdersKept = 64;

// Text, unlike the binary form, has the entries of maps in order.
uint64_t HashOfRules(const pb::Catalog& catalog) {
  pb::Catalog rules;
  *rules.mutable_never() = catalog.never();
  *rules.mutable_outside() = catalog.outside();
  *rules.mutable_adopt() = catalog.adopt();
  *rules.mutable_declared() = catalog.declared();
  std::string text;
  google::protobuf::TextFormat::PrintToString(rules, &text);
  return XXH3_64bits(text.data(), text.size());
}

bool Has(const Descent& descent, const Order& order) {
  return std::ranges::count(descent, order.catalog(), &Order::catalog) > 0;
}

// The first stays, since the controllers' configs still have the founding catalog.
void Append(Order order, Descent& descent) {
  *descent.Add() = std::move(order);
  if (descent.size() > kOrdersKept) descent.erase(descent.begin() + 1);
}

// After a recovery, 0.6.0's list of earlier catalogs lacks the one that it went on from.
Descent FromEarlierCatalogs(const pb::StoredSettings& stored, const pb::Catalog& catalog) {
  Descent descent;
  if (catalog.has_recovered()) return descent;
  for (const std::string& blob : stored.earlier_catalogs()) descent.Add()->set_catalog(blob);
  return descent;
}

Order OrderOf(const pb::StoredSettings& stored, const pb::Catalog& catalog) {
  Order order;
  order.set_catalog(stored.catalog());
  order.set_rules(HashOfRules(catalog));
  return order;
}

}  // namespace

void NoteOrder(const pb::Catalog& catalog, pb::StoredSettings& stored) {
  if (stored.descent().empty()) *stored.mutable_descent() = FromEarlierCatalogs(stored, catalog);
  Append(OrderOf(stored, catalog), *stored.mutable_descent());
}

Descent DescentOf(const pb::StoredSettings& stored, const pb::Catalog& catalog) {
  if (!stored.descent().empty() && HasRulesOf(*stored.descent().rbegin(), catalog)) return stored.descent();
  Descent descent = FromEarlierCatalogs(stored, catalog);
  Append(OrderOf(stored, catalog), descent);
  return descent;
}

bool HasRulesOf(const Order& order, const pb::Catalog& catalog) {
  return order.rules() == HashOfRules(catalog);
}

bool Succeeds(const Descent& later, const Descent& earlier) {
  return !later.empty() && !earlier.empty() && Has(later, *earlier.rbegin()) &&
         !Has(earlier, *later.rbegin());
}

bool EndAlike(const Descent& a, const Descent& b) {
  return !a.empty() && !b.empty() && a.rbegin()->catalog() == b.rbegin()->catalog();
}

bool HaveSameRules(const pb::Catalog& a, const pb::Catalog& b) { return HashOfRules(a) == HashOfRules(b); }

bool HadRules(const Descent& descent, const pb::Catalog& catalog) {
  return std::ranges::count(descent, HashOfRules(catalog), &Order::rules) > 0;
}

std::optional<Order> LastSharedOrder(const Descent& a, const Descent& b) {
  const auto shared = std::find_if(a.rbegin(), a.rend(), [&](const Order& order) { return Has(b, order); });
  if (shared == a.rend()) return std::nullopt;
  const bool may_have_gap =
      std::max(a.size(), b.size()) == kOrdersKept && shared->catalog() == a[0].catalog();
  return may_have_gap ? std::nullopt : std::optional(*shared);
}

void AddOrders(const Descent& other, Descent& descent) {
  for (const Order& order : other) {
    if (!Has(descent, order)) Append(order, descent);
  }
}

}  // namespace ripplemap::controller
