// Which of operators' catalogs the one in force comes from.
//
// Neither a catalog's version nor its time can tell that. The cluster changes both as it adopts services, and
// a restore may put an old catalog in place of a lost one.
#pragma once

#include <optional>

#include "proto/archive.pb.h"
#include "proto/catalog.pb.h"

namespace ripplemap::controller {

using Descent = google::protobuf::RepeatedPtrField<pb::StoredSettings::Order>;

// Call it once `stored` points at a catalog that an operator has given, or that joins two of theirs.
void NoteOrder(const pb::Catalog& catalog, pb::StoredSettings& stored);

// That of `stored`, whose catalog this is. Where 0.6.0 made the last change, its last few catalogs count as
// orders.
Descent DescentOf(const pb::StoredSettings& stored, const pb::Catalog& catalog);

// Whether `later` is known to have all of the orders in `earlier`, and more.
bool Succeeds(const Descent& later, const Descent& earlier);

// Whether both are known, and have the same last order.
bool EndAlike(const Descent& a, const Descent& b);

bool HaveSameRules(const pb::Catalog& a, const pb::Catalog& b);
bool HasRulesOf(const pb::StoredSettings::Order& order, const pb::Catalog& catalog);
// Whether one of the orders had just these rules.
bool HadRules(const Descent& descent, const pb::Catalog& catalog);

// The newest that both come from. Nothing if there is none, or if either may have forgotten a later one.
std::optional<pb::StoredSettings::Order> LastSharedOrder(const Descent& a, const Descent& b);

// Adds the orders that it lacks.
void AddOrders(const Descent& other, Descent& descent);

}  // namespace ripplemap::controller
