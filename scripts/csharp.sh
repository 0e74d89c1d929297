#!/usr/bin/env bash
# Usage: csharp.sh pack | test [PART OF A TEST'S NAME] | time
#
# Packs the C# client for NuGet and Unity, or tests it on .NET and on Mono, or times all three clients. Mono is what Unity runs.
# If either is missing, micromamba installs it into .tools/. Run the last two through `tools.sh`, and `time` with `--node`.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
cd "$root/clients/csharp"

export PATH="$PATH:$root/.tools/dotnet/lib/dotnet:$root/.tools/mono/bin"
export DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_NOLOGO=1 DOTNET_SYSTEM_GLOBALIZATION_INVARIANT=1 MSBUILDDISABLENODEREUSE=1

# Usage: need PROGRAM PACKAGE ADVICE
need() {
    command -v "$1" >/dev/null || micromamba create --quiet --yes --prefix "$root/.tools/$1" --channel conda-forge "$2" ||
        { echo "error: $1 is missing. Install micromamba, or $3" >&2; exit 1; }
}

build() { dotnet "$@" --configuration Release --verbosity quiet -warnaserror; }

# Unity ignores whatever has no .meta file in a package. A file's id must never change, so it is made from its path.
pack_for_unity() {
    local package=build/unity/package path
    rm -rf build/unity && mkdir -p $package
    cp -r src $package/Runtime && rm $package/Runtime/*.csproj
    cp unity/Unzoned.Client.asmdef unity/csc.rsp $package/Runtime
    cp unity/package.json README.md $package && cp LICENSE $package/LICENSE.md
    for path in $(cd $package && find ./*); do
        printf 'fileFormatVersion: 2\nguid: %s\n' "$(echo "unzoned$path" | git hash-object --stdin | cut -c 1-32)" >"$package/$path.meta"
        [[ ! -d $package/$path ]] || echo 'folderAsset: yes' >>"$package/$path.meta"
    done
    tar -czf build/packages/dev.unzoned.client.tgz -C build/unity package
}

pack() {
    rm -rf build/packages
    build pack src --output build/packages
    pack_for_unity
}

# Each package is installed into a project that has nothing else. The sources for Unity are compiled as it would: C# 9, on .NET Standard 2.1.
check_packages() {
    local user=$PWD/build/user
    rm -rf "$user" && mkdir -p "$user"/{nuget,unity}
    tar -xzf build/packages/dev.unzoned.client.tgz -C "$user/unity"
    local project='<Project Sdk="Microsoft.NET.Sdk"><PropertyGroup><TargetFramework>netstandard2.1</TargetFramework></PropertyGroup>%s</Project>'
    printf "$project" '<ItemGroup><PackageReference Include="Unzoned.Client" Version="*" /></ItemGroup>' >"$user/nuget/FromNuGet.csproj"
    printf "$project" '' >"$user/unity/FromUnity.csproj"
    for way in nuget unity; do
        cp build/generated/*.cs "$user/$way"
        build build "$user/$way" --source "$PWD/build/packages" --packages "$user/cache" --artifacts-path "$user/out"
    done
}

build_tests() {
    mkdir -p build/generated
    "$UNZONED_BINARIES/sampler" types --out build/generated/Sampler.cs --namespace Sampler
    "$UNZONED_BINARIES/tidefall" types --out build/generated/Tidefall.cs
    "$UNZONED_BINARIES/meadow" types --out build/generated/Meadow.cs --namespace Meadow
    build build test
}

need dotnet dotnet-sdk=8 'the .NET SDK, 8 or later, from https://dot.net'
if [[ $1 == pack ]]; then
    pack
    exec ls -d "$PWD"/build/packages/*
fi
need mono mono=6.12 'Mono: sudo apt-get install mono-devel, or brew install mono'

# With the tests too, so that cargo picks the features that `cargo test` did, and builds nothing twice.
if [[ -z ${UNZONED_BINARIES:-} ]]; then
    UNZONED_BINARIES=$(cd "$root" && cargo build --workspace --bins --tests --locked && cd "${CARGO_TARGET_DIR:-target}/debug" && pwd)
fi
export UNZONED_BINARIES
build_tests
tests=$PWD/build/bin/Unzoned.Tests/release/Unzoned.Tests.dll
[[ $1 == test ]] || exec ../time.sh "$tests"

dotnet format whitespace src --folder --verify-no-changes
for runtime in dotnet mono; do
    echo "The C# client on $runtime:"
    $runtime "$tests" "${2:-}"
done
pack
check_packages
