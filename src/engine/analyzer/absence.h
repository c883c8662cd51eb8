// Evidence that a service no longer makes some call.
#pragma once

#include "engine/analyzer/evidence_book.h"
#include "engine/analyzer/timeline.h"

namespace ripplemap {

// Adds the ABSENCE kinds of evidence for one watch. Its services must have had slots when the timeline was
// made.
void StudyWatch(const pb::Briefing::Watch& watch, const Timeline& timeline, HostFacts& facts,
                EvidenceBook& book);

}  // namespace ripplemap
