// Which of operators' catalogs the one in force comes from.
//
// Neither a catalog's version nor its time can tell that. The cluster changes both as it adopts services, and
// a restore may put an old catalog in place of a lost one.
#pragma once

#include "proto/archive.pb.h"
#include "proto/catalog.pb.h"

namespace ripplemap::controller {

using Descent = google::protobuf::RepeatedPtrField<pb::StoredSettings::Order>;

// Call it once `stored` points at a catalog that an operator has given, or that joins two of theirs.
void NoteOrder(const pb::Catalog& catalog, pb::StoredSettings& stored);

// That of `stored`, whose catalog this is. It is empty if it is unknown, as after an older release's change.
Descent DescentOf(const pb::StoredSettings& stored, const pb::Catalog& catalog);

// Whether `later` is known to have all of the orders in `earlier`, and more.
bool Succeeds(const Descent& later, const Descent& earlier);

// Whether both are known, and have the same last order.
bool EndAlike(const Descent& a, const Descent& b);

bool HaveSameRules(const pb::Catalog& a, const pb::Catalog& b);
// Whether one of the orders had just these rules.
bool HadRules(const Descent& descent, const pb::Catalog& catalog);

// The blob of the newest catalog that both come from, or "".
std::string LastSharedOrder(const Descent& a, const Descent& b);

// Adds the orders that it lacks.
void AddOrders(const Descent& other, Descent& descent);

}  // namespace ripplemap::controller
