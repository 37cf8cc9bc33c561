"""A cluster of one node with TLS and credentials, set up as an operator would."""

import pathlib
import shutil
import socket
import ssl
import subprocess
import tempfile
import urllib.request

from demo import BUILT, PATIENCE, eventually


class SecuredNode:
    def __init__(self):
        self._folder = tempfile.TemporaryDirectory(prefix="trellis-conformance-")
        self._run("cert", "init")
        self._run("cert", "node", "alone", "127.0.0.1")
        self._run("cert", "init", "--dir", "strangers")
        self.ca_file = f"{self._folder.name}/certs/ca.crt"
        self.strange_ca_file = f"{self._folder.name}/strangers/ca.crt"
        http, grpc, peer = _free_addresses(3)
        self.member = {"name": "alone", "region": "west", "http": http, "grpc": grpc}
        flags = f"""
            --name alone --member alone,west,{http},{grpc},{peer} --shards 8 --threads 1
            --secret-file certs/secret --tls-authority certs/ca.crt
            --tls-certificate certs/alone.crt --tls-key certs/alone.key
        """
        self._command = [BUILT / "trellis", "serve", *flags.split()]
        (pathlib.Path(self._folder.name) / "admin").write_text(self.credential("admin"))
        self._found()

    def found_anew(self):
        """Ends every token, as a restore or a new secret would."""
        self._process.kill()
        self._process.wait()
        shutil.rmtree(f"{self._folder.name}/trellis-data")
        self._found()

    def credential(self, *words):
        return self._run("credential", *words, "--secret-file", "certs/secret")

    def stop(self):
        self._process.kill()
        self._process.wait()
        self._folder.cleanup()

    def _found(self):
        self._process = subprocess.Popen(self._command, cwd=self._folder.name, env={"TRELLIS_LOG": "error"})
        eventually("the secured node is live", lambda: self._passes("/livez"))
        self._run("init", "--nodes", self.member["grpc"], "--ca", "certs/ca.crt", "--credential-file", "admin")

    def _passes(self, probe):
        assert self._process.poll() is None, "the secured node has ended"
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.ca_file))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)
        try:
            opener.open(f"https://{self.member['http']}{probe}", timeout=PATIENCE).close()
        except OSError:
            return False
        return True

    def _run(self, *words):
        command = [BUILT / "trellis", *words]
        return subprocess.run(command, cwd=self._folder.name, check=True, capture_output=True, text=True).stdout


def _free_addresses(count):
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    for listener in listeners:
        listener.close()
    return addresses
