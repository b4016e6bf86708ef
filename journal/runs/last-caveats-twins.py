"""Runs the guardian that dials its three peers twice, while two wallets race for each token.

Usage: last-caveats-twins.py PROGRAM NEW_FOLDER FIRST_PORT
"""
import json, os, re, shutil, signal, subprocess as sp, sys, time, urllib.request

program, root, port = sys.argv[1], sys.argv[2], int(sys.argv[3])
os.makedirs(root)
os.chdir(root)
dev = sp.Popen([program, "dev", "--guardians", "4", "--folder", "mint", "--first-port", str(port)],
               stdout=sp.PIPE, text=True)
lines = {}
for said in dev.stdout:
    if found := re.match(r"\s+(\S+) .* process (\d+)", said):
        words = open(f"/proc/{found[2]}/cmdline").read().split("\0")[:-1]
        lines[found[1]] = [it for it in words if it != "--tethered"]
    if "wallet join" in said:
        invite = said.split()[-1]
        break
dev.terminate()
dev.communicate()


def option(name, key, value=None):
    at = lines[name].index(key) + 1
    lines[name][at] = value or lines[name][at]
    return lines[name][at]


def get(name, page):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(opener.open(f"http://{option(name, '--listen-http')}{page}", timeout=10))


def wallet(name, *words):
    return sp.Popen([program, "wallet", "--folder", name, *words],
                    stdin=sp.DEVNULL, stdout=sp.PIPE, stderr=sp.PIPE, text=True)


def done(process):
    out, error = process.communicate()
    assert process.returncode == 0, error
    return out.strip()


shutil.rmtree(os.path.dirname(option("guardian-0", "--run")))
lines["twin"] = list(lines["guardian-0"])
shutil.copytree(option("twin", "--data"), option("twin", "--data", "twin"))
for number, kind in enumerate(["peers", "clients", "http"]):
    option("twin", f"--listen-{kind}", f"127.0.0.1:{port + 190 + number}")
sp.run(lines["twin"] + ["--confirm-copy"], check=True)
guardians = [it for it in lines if it.startswith(("guardian", "twin"))]
for name in guardians:
    option(name, "--run", f"{root}/run-{name}")
servers = {name: sp.Popen(line, stderr=open(f"{name}.log", "w")) for name, line in lines.items()}
try:
    time.sleep(10)
    for name in "abc":
        done(wallet(name, "join", invite))
    done(wallet("a", "faucet", "50000"))
    done(wallet("a", "deposit", "50000"))
    winners = []
    # A peer has one connection for each key, which a pause hands to the other twin.
    for paused in [[], ["guardian-0"], [], ["twin"], [], ["guardian-0"], []]:
        for name in ["guardian-0", "twin"]:
            servers[name].send_signal(signal.SIGSTOP if name in paused else signal.SIGCONT)
        end = time.time() + (16 if paused else 5)
        while time.time() < end:
            token = done(wallet("a", "send", "7"))
            race = [wallet(name, "receive", token) for name in "bc"]
            winners.append(sum(it.wait() == 0 for it in race))
    print(len(winners), "races, with so many winners:", set(winners))
    for name in guardians:
        if servers[name].poll() is None:
            status = get(name, "/status")
            print(name, status["phase"], status["mark"], len(get(name, "/proofs")), "proofs")
        else:
            print(name, "has ended")
    print(sp.run([program, "audit", invite], capture_output=True, text=True).stdout)
finally:
    for server in servers.values():
        server.kill()
