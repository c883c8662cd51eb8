// What the commands have in common whose answers are long lists, cut to fit a screen.
#pragma once

#include "cli/question.h"
#include "questions/query/unknowns.h"
#include "questions/report/impact.h"

namespace ripplemap {

inline void AddReverseDnsOption(CLI::App& command, std::string& resolver) {
  command.add_flag("--reverse-dns{system}", resolver,
                   "Look up the names of outside servers; --reverse-dns=ADDRESS[:PORT] chooses the resolver");
}

struct ListOptions : QuestionOptions {
  void AddOptions(CLI::App& command) {
    QuestionOptions::AddOptions(command);
    command
        .add_option("--limit", rows,
                    fmt::format("The most rows (default: {} in a table, and else all)", rows_on_a_screen))
        ->check(CLI::Range(1, INT32_MAX).description(""))
        ->excludes("--all");
  }

  size_t limit() const { return rows > 0 ? rows : brief() ? rows_on_a_screen : query::kNoLimit; }

  void Show(const auto& answer, report::Report report) const {
    if constexpr (requires { report::AddWholeLists(answer, report); }) {
      if (all && format == "table") report::AddWholeLists(answer, report);
    }
    Print(answer, report);
  }
  void Show(const auto& answer) const {
    Show(answer, format == "table" ? report::DescribeForPeople(answer) : report::Describe(answer));
  }

  size_t rows_on_a_screen = 10;
  uint32_t rows = 0;
};

}  // namespace ripplemap
