#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "engine/analyzer/doors.h"
#include "engine/analyzer/lag_law.h"
#include "engine/analyzer/presence.h"

namespace ripplemap {

// Decoys are taken from at least this long before the moment that they stand in for.
inline constexpr Offset kDecoyGap = 2000;
// Such a gap that varies from anchor to anchor. At a fixed one, whatever the same client did just that long
// before would pass for chance.
Offset ScatteredGap(Offset anchor, const LagLaw& law);

// Holds beyond this many tell nothing more.
inline constexpr float kEnoughHolds = 2000;

// A call, or with a mass below 0 a decoy call, that a link found from one anchor.
struct Hit {
  Offset lag = 0;
  float mass = 0;
  bool after_answer = false;
};

// Finds out how much of one link each door could account for, and so which doors its test must race.
class DoorAudit {
 public:
  // Takes in one anchor, and calls `raced` with each of its hits that comes ahead of all raced doors.
  void Add(Offset anchor, float weight, std::span<const Hit> hits, const LagLaw& law,
           const Timeline& timeline, const Doorway& doorway, absl::FunctionRef<void(const Hit&)> raced);
  // Takes in whether neighbours were held after one anchor, which had this mass.
  void AddHolds(Offset anchor, float mass, const LagLaw& law, const Doorway& doorway);
  // Returns whether a door that had been cleared is suspect again.
  bool Judge(bool sharp);
  void Halve();

  float anchors() const { return anchors_; }
  const NoisySum& mass() const { return mass_; }
  DoorSet raced() const { return raced_; }
  // Doors that the step itself opens ahead of the calls, or that are too busy to race.
  DoorSet suspects() const { return suspects_; }
  // Doors with nothing behind them that could make the calls. They are still audited, in case that changes.
  void set_shut(DoorSet doors) { shut_ = doors; }
  // Doors that the step is known to open, whether or not the link's calls come through them.
  DoorSet opened() const { return opened_; }
  // More holds on neighbours would change nothing.
  bool holds_tell_all() const { return holds_tell_all_; }
  // One door carries so much of the link that the rest may be its earliest calls.
  bool mostly_carried() const { return mostly_carried_; }

 private:
  struct Estimate {
    float value = 0;
    float bound = 0;  // an upper one

    bool Significant() const { return value > bound - value; }
  };
  // The link's mass at anchors where something on the way was, or was not, held by its injector. If the
  // calls come by that way, a hold moves them out of the link's law.
  struct HoldAudit {
    float anchors = 0;
    float held = 0;
    float held_mass = 0;
    float unheld = 0;
    NoisySum unheld_mass;

    void Add(bool was_held, float mass);
    // The mass, for each anchor, that comes this way. `strays` is the chance of meeting something held
    // that has nothing to do with the anchor.
    std::optional<Estimate> Moved(float strays) const;
  };
  // Everything is in units of the link's mass: calls, weighed by their lag, less as many decoy calls.
  struct Record {
    NoisySum behind;      // calls behind the door, less those that would be by chance
    NoisySum openings;    // the same, counting each opening, for a door that is nearly always open
    float by_chance = 0;  // calls, decoys too, behind it by chance
    HoldAudit holds;

    void HalveTiming();
  };

  Record& RecordOf(Door door);
  Estimate Behind(const Record& door) const;
  Estimate Carried(const Record& door) const;

  float anchors_ = 0;
  NoisySum mass_;
  float calls_ = 0;
  std::vector<Record> doors_;
  DoorSet raced_ = kAllDoors;
  DoorSet shut_ = 0;
  DoorSet suspects_ = 0;
  DoorSet opened_ = 0;
  bool holds_tell_all_ = true;
  bool mostly_carried_ = false;
};

}  // namespace ripplemap
