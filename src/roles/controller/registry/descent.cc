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

}  // namespace

void NoteOrder(const pb::Catalog& catalog, pb::StoredSettings& stored) {
  Order order;
  order.set_catalog(stored.catalog());
  order.set_rules(HashOfRules(catalog));
  Append(std::move(order), *stored.mutable_descent());
}

Descent DescentOf(const pb::StoredSettings& stored, const pb::Catalog& catalog) {
  const Descent& descent = stored.descent();
  return descent.empty() || descent.rbegin()->rules() != HashOfRules(catalog) ? Descent() : descent;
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

std::string LastSharedOrder(const Descent& a, const Descent& b) {
  const auto shared = std::find_if(a.rbegin(), a.rend(), [&](const Order& order) { return Has(b, order); });
  return shared == a.rend() ? "" : shared->catalog();
}

void AddOrders(const Descent& other, Descent& descent) {
  for (const Order& order : other) {
    if (!Has(descent, order)) Append(order, descent);
  }
}

}  // namespace ripplemap::controller
