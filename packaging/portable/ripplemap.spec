# scripts/package stages the files, and defines the macros that this file lacks.
%global __os_install_post %{nil}
%global _build_id_links none
%global _binary_payload w3.zstdio

Name: ripplemap
Version: %{program_version}
Release: 1
Summary: Maps which network services depend on which, by experiment
License: See /opt/ripplemap/share/doc/ripplemap/copyright
# Its libraries are its own. It must neither need the system's nor offer these to other packages.
AutoReqProv: no
Requires(post): /usr/sbin/useradd

%description
The agent, collector, detector, controller and etcd, and the operators' commands.

%install
cp -a %{staged}/. %{buildroot}

%post -f %{packaging}/after-install.sh

%preun -f %{packaging}/before-removal.sh

%files
/opt/ripplemap
/usr/bin/ripplemap
/usr/lib/systemd/system/*
/usr/share/man/man1/*
/usr/share/bash-completion/completions/*
%dir /etc/ripplemap
%dir /etc/ripplemap/agent
