"""What the cases need built. `run` builds each once and passes its path on in a variable, so that no case rebuilds what another is using."""
import os, subprocess, sys

ROOT = os.path.dirname(os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
RELEASE = os.path.join(ROOT, os.environ.get("CARGO_TARGET_DIR", "target"), "release")


def built(variable, path, command, folder=ROOT):
    if os.environ.get(variable): return os.path.abspath(os.environ[variable])
    if subprocess.run(command, shell=True, cwd=folder, stdout=sys.stderr).returncode:
        print(f"FAIL: (setup) `{command}` fails")
        sys.exit(1)
    return path


def trellis(): return built("TRELLIS", f"{RELEASE}/trellis", "cargo build --release --locked -p trellis")
def migrate(): return built("TRELLIS_MIGRATE", f"{RELEASE}/trellis-migrate", "cargo build --release --locked -p trellis -p trellis-migrate")
def format_3(): return built("FORMAT_3_TRELLIS", f"{os.path.dirname(RELEASE)}/format-3/trellis", "scripts/build-format-3")
def format_4(): return built("FORMAT_4_TRELLIS", f"{os.path.dirname(RELEASE)}/format-4/trellis", "scripts/build-old-format 4")
def format_5(): return built("FORMAT_5_TRELLIS", f"{os.path.dirname(RELEASE)}/format-5/trellis", "scripts/build-old-format 5")
def format_6(): return built("FORMAT_6_TRELLIS", f"{os.path.dirname(RELEASE)}/format-6/trellis", "scripts/build-old-format 6")


def rust_driver():
    return built("RUST_DRIVER", f"{RELEASE}/examples/conformance_driver", "cargo build --release --locked -p trellis-client --example conformance_driver")


def gateway():
    return built("GATEWAY", f"{RELEASE}/examples/conformance_gateway", "cargo build --release --locked -p trellis-client --example conformance_gateway")


def typescript():
    folder = f"{ROOT}/clients/typescript"
    return built("TYPESCRIPT_CLIENT", f"{folder}/dist/index.js", "(test -d node_modules || npm ci --no-audit --no-fund --loglevel=error) && npx tsc", folder)


def browser_driver():
    folder = f"{ROOT}/crates/node/console/test"
    return built("BROWSER_DRIVER", folder, "test -d node_modules || npm ci --no-audit --no-fund --loglevel=error", folder)
