// Keeps users' text from acting on the terminal or the file that it is written to.
#pragma once

#include <string>
#include <string_view>

namespace ripplemap {

// Writes as \uXXXX each character beyond ASCII that is a control, breaks a line, turns the direction of the
// text after it, or is not allowed in XML. JSON keeps its meaning.
std::string EscapeOddLetters(std::string text);

// The same, with ASCII's controls and bytes that are not UTF-8 as \xXX. So the text stays on its line.
std::string Printable(std::string_view text);

}  // namespace ripplemap
