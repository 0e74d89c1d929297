#!/usr/bin/env bash
# Usage: lint.sh
#
# Lints all Python, TypeScript and JavaScript but what exempt.txt lists, and type-checks the Python that is no test.
# `web.sh` type-checks the TypeScript. Run it through `tools.sh --node --scripts`.
set -euo pipefail
cd "$(dirname "$0")/../.."

files() { git ls-files --cached --others --exclude-standard "$@" | grep -vxFf scripts/ci/exempt.txt; }

status=0
ruff check --no-cache --target-version py310 --select E4,E7,E9,F,B,UP $(files '*.py') || status=1
# A folder at a time, since each has its own modules.
sources=$(files '*.py' | grep -vE '^testing/|(^|/)(tests?/|test_)')
for folder in $(xargs -n 1 dirname <<<"$sources" | sort -u); do
    mypy --cache-dir /dev/null --strict --allow-untyped-calls --follow-imports silent --ignore-missing-imports \
        $(grep -x "$folder/[^/]*" <<<"$sources") || status=1
done
oxlint --deny-warnings $(files '*.ts' '*.js' '*.mjs') || status=1
exit $status
