fn main() -> std::process::ExitCode {
    meadow::game().main()
}
