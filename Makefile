# Each target first installs what it needs. See scripts/.

.PHONY: audit chaos demo demo-check lint-scripts play promises publish-dry-run quick rehearse sweep test test-csharp test-deploy test-new-project test-open-bugs test-web fuzz

# The next two, one after the other.
demo: demo-check
	@$(MAKE) --no-print-directory play

# Plays Tidefall on three nodes, and prints the checked result. Try `make demo PLAYERS=2000 SECONDS=60`.
demo-check:
	@scripts/tools.sh scripts/demo.sh check "$(PLAYERS)" "$(SECONDS)"

# Prints an address at which to play Tidefall in a browser. Try `make play PORT=8080`.
play:
	@scripts/tools.sh --node scripts/demo.sh play "$(PORT)"

# The unit tests and the simulator's scenarios.
quick:
	@scripts/tools.sh --lints --etcdctl --strace python3 scripts/ci/run.py quick

# What `make test` runs after the build, besides the Rust tests.
SUITES = test-web test-csharp test-deploy

# Formatting, lints, licences, links and every test, including those with real clusters. It prints each stage's time.
test:
	@scripts/tools.sh --lints --etcdctl --strace --minio python3 scripts/ci/run.py all $(SUITES)

# Lints and types of the Python and TypeScript, and the tests of scripts/ci.
lint-scripts:
	scripts/tools.sh --node --scripts scripts/ci/lint.sh
	python3 -m unittest discover scripts/ci
	python3 -m unittest discover bench/fleet

# The tutorial's game outside this checkout, with no lock file, from a git URL and from packaged crates.
test-new-project:
	scripts/tools.sh scripts/new-project.sh

# The cases of open bugs, which are expected to fail. It builds what `cargo test` did, and no more. FLAGS may name bugs.
test-open-bugs:
ifeq ($(shell uname) $(shell id -u),Linux 0)
	cargo build --workspace --bins --tests --locked
	scripts/tools.sh --promises --websockets python3 testing/open-bugs/run.py $(FLAGS)
else
	@echo "The cases of open bugs are skipped: they need Linux and root."
endif

# All that publishing the crates and the clients would do, but the upload.
publish-dry-run:
	cargo publish --dry-run --workspace --locked
	cd clients/typescript && ../../scripts/tools.sh --node sh -c 'npm ci && npm publish --dry-run'
	scripts/csharp.sh pack

# The alert rules, the manifests, the Dockerfile and the unit. It builds what `cargo test` did, and no more.
test-deploy:
	cargo build --workspace --bins --tests --locked
	BINARIES=$${CARGO_TARGET_DIR:-target}/debug scripts/tools.sh --deploy python3 deploy/checks/validate.py

# Runs the manifests' pods without Kubernetes, beside a real Prometheus. It needs root and kubectl.
rehearse:
	cargo build --release --locked -p tidefall -p tidefall-load
	BINARIES=$${CARGO_TARGET_DIR:-target}/release scripts/tools.sh --deploy python3 deploy/checks/rehearse.py

# The C# client on .NET and on Mono, on real clusters, and its packages.
test-csharp:
	scripts/tools.sh scripts/csharp.sh test

# The TypeScript client on a real cluster, and Tidefall and the console in a real browser.
test-web:
	scripts/tools.sh --node scripts/web.sh test

# Published advisories against what we depend on. It needs the internet, and `cargo install cargo-audit --locked`.
audit:
	cargo audit
	for lock in $$(git ls-files '*package-lock.json'); do npm audit --omit dev --prefix "$$(dirname $$lock)" || exit; done

# New seeds of the simulator, of every mode, on all cores. Try `make sweep SEEDS=100000 FLAGS="--modes backups"`.
sweep:
	cargo run --profile sim --locked -p unzoned-sim -- --count $(or $(SEEDS),1000) $(FLAGS)

# Coverage-guided fuzzing of every decoder. Try `make fuzz SECONDS=600 JOBS=8 TARGETS="frames gateway"`.
fuzz:
	@scripts/fuzz.sh "$(SECONDS)" "$(JOBS)" "$(TARGETS)"

# A real cluster under load and random faults. Try `make chaos SECONDS=600 SEED=7 FLAGS="--replicas 5"`.
chaos:
	@scripts/tools.sh cargo build --release --locked -p unzoned-chaos
	@scripts/tools.sh $${CARGO_TARGET_DIR:-target}/release/chaos run --under $${CARGO_TARGET_DIR:-target} \
		$(if $(SECONDS),--seconds $(SECONDS)) $(if $(SEED),--seed $(SEED)) $(FLAGS)

# The check from outside, against testing/black-box/promises.md. It needs root, and takes over an hour unless JOBS is raised.
# Try `make promises SEED=5000 JOBS=8 ONLY=short`, or a bug's name or any other pattern for ONLY.
promises:
	@scripts/tools.sh --node scripts/web.sh build
	@JOBS="$(JOBS)" scripts/tools.sh --node --minio --promises testing/black-box/all.sh "$(or $(SEED),$$(date +%s)000)" "$(ONLY)"
