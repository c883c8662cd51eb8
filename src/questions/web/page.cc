#include "questions/web/page.h"

// Defines `name` as the text of `file`.
#define EMBED(name, file)                                                              \
  asm(".pushsection .rodata\n" #name ":\n.incbin \"" file "\"\n.byte 0\n.popsection"); \
  extern "C" __attribute__((visibility("hidden"))) const char(name)[]

EMBED(kPageHtml, PAGE_DIR "/index.html");
EMBED(kPageStyle, PAGE_DIR "/style.css");
EMBED(kPageIcon, PAGE_DIR "/icon.svg");
EMBED(kPageScript, BUNDLE);

namespace ripplemap::web {

std::vector<Asset> Assets() {
  return {{"/", "text/html", kPageHtml},
          {"/style.css", "text/css", kPageStyle},
          {"/icon.svg", "image/svg+xml", kPageIcon},
          {"/app.js", "text/javascript", kPageScript}};
}

}  // namespace ripplemap::web
