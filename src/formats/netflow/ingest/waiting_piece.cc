#include "formats/netflow/ingest/waiting_piece.h"

namespace ripplemap::netflow {

void WaitingPiece::Log(WaitingLog& log, SpanId span, const std::string& host, uint64_t boot, bool untimed,
                       bool shows_answers) {
  untimed |= untimed_;
  const bool changed =
      (logged_untimed_ != untimed || logged_shows_answers_ != shows_answers) && !chain_.empty();
  logged_untimed_ = untimed;
  logged_shows_answers_ = shows_answers;
  News news = !fresh_ ? News{}
                      : News{fresh_->starts.packed(), fresh_->starts.v6_pairs(), ArrayBytes(fresh_->active),
                             ArrayBytes(fresh_->refused)};
  news.shows_answers = shows_answers;
  if (changed || news.records() > 0) log.Append({span, host, boot}, news, untimed, chain_);
  if (news.records() == 0) return fresh_.reset();
  fresh_->starts.Clear();
  fresh_->active.clear();
  fresh_->refused.clear();
}

}  // namespace ripplemap::netflow
