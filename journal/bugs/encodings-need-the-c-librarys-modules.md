# Catalogs in UTF-16 or Excel's code page were refused outside Debian

State: fixed

**Found** by reading, while listing what the portable packages must carry, and then shown in a root without Debian's files: `catalog show` said that a UTF-16 file "is not UTF-8 text".

**Cause.** glibc's `iconv` loads each encoding from a module in a folder that is compiled in, and `ldd` doesn't list those. The failure of `iconv_open` was not checked. The container image is packed by `ldd` too, so it lacked them as well.

**Fix.** `catalog_file/text.cc` decodes both encodings itself, in about 30 lines. Shipping the modules would have needed `GCONV_PATH` in every process's environment, or a patched C library.
`tests/stack/portable_scene.py` failed before the fix.
