CREATE DATABASE IF NOT EXISTS bank;
CREATE USER IF NOT EXISTS bank;
GRANT ALL ON bank.* TO bank;
USE bank;
CREATE TABLE IF NOT EXISTS items (id int PRIMARY KEY) SELECT seq AS id, repeat('x', 50 + seq * 37 % 900) AS text FROM seq_0_to_999;
CREATE TABLE IF NOT EXISTS events (id serial, item int, INDEX (item));
