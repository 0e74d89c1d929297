# Each target first installs what it needs. See scripts/.

.PHONY: chaos demo demo-check play promises rehearse sweep test test-deploy test-new-project test-web fuzz

# The next two, one after the other.
demo: demo-check
	@$(MAKE) --no-print-directory play

# Plays Tidefall on three nodes, and prints the checked result. Try `make demo PLAYERS=2000 SECONDS=60`.
demo-check:
	@scripts/tools.sh scripts/demo.sh check "$(PLAYERS)" "$(SECONDS)"

# Prints an address at which to play Tidefall in a browser. Try `make play PORT=8080`.
play:
	@scripts/tools.sh --node scripts/demo.sh play "$(PORT)"

# Formatting, lints and every test, including those with real clusters.
test:
	@scripts/tools.sh --lints true
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	RUSTDOCFLAGS="-D warnings" cargo doc --no-deps --locked -p unzoned -p unzoned-api -p unzoned-client
	scripts/tools.sh --etcdctl --strace cargo test --workspace --locked --no-fail-fast
	@$(MAKE) --no-print-directory test-web
	@$(MAKE) --no-print-directory test-deploy
	@$(MAKE) --no-print-directory test-new-project

# The tutorial's game outside this checkout, with no lock file, from a git URL and from packaged crates.
test-new-project:
	scripts/tools.sh scripts/new-project.sh

# The alert rules, the manifests, the Dockerfile and the unit. It builds what `cargo test` did, and no more.
test-deploy:
	cargo build --workspace --bins --tests --locked
	BINARIES=$${CARGO_TARGET_DIR:-target}/debug scripts/tools.sh --deploy python3 deploy/checks/validate.py

# Runs the manifests' pods without Kubernetes, beside a real Prometheus. It needs root and kubectl.
rehearse:
	cargo build --release --locked -p tidefall -p tidefall-load
	BINARIES=$${CARGO_TARGET_DIR:-target}/release scripts/tools.sh --deploy python3 deploy/checks/rehearse.py

# The TypeScript client on a real cluster, and Tidefall and the console in a real browser.
test-web:
	scripts/tools.sh --node scripts/web.sh test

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
# Try `make promises SEED=5000 JOBS=8 ONLY=brief`, or a bug's name or any other pattern for ONLY.
promises:
	@scripts/tools.sh --node scripts/web.sh build
	@JOBS="$(JOBS)" scripts/tools.sh --node --promises testing/black-box/all.sh "$(or $(SEED),$$(date +%s)000)" "$(ONLY)"
